#!/usr/bin/env python3
"""Forwards the validators' peer connections with a delay per link and direction, which changes every few
seconds.

Usage: latency_proxy.py FIRST_PROXY_PORT FIRST_PEER_PORT VALIDATOR_COUNT MAX_DELAY_MS
"""

import asyncio
import functools
import random
import sys

FIRST_PROXY_PORT, FIRST_PEER_PORT, VALIDATOR_COUNT, MAX_DELAY_MS = map(int, sys.argv[1:])


async def forward_bytes(reader, writer):
    loop, delay, change_time, delivery_time = asyncio.get_running_loop(), 0, 0, 0
    try:
        while data := await reader.read(1 << 18):
            if loop.time() > change_time:
                delay, change_time = (
                    MAX_DELAY_MS / 1000 * random.random() ** 3,
                    loop.time() + random.uniform(0.2, 4),
                )
            delivery_time = max(delivery_time + 1e-6, loop.time() + delay)
            loop.call_at(delivery_time, lambda data=data: writer.is_closing() or writer.write(data))
            await writer.drain()
    except OSError:
        pass
    loop.call_at(delivery_time + 1e-6, writer.close)


async def forward_connection(destination, source_reader, source_writer):
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", FIRST_PEER_PORT + destination)
    except OSError:
        return source_writer.close()
    await asyncio.gather(forward_bytes(source_reader, writer), forward_bytes(reader, source_writer))


async def serve_connections():
    servers = [
        await asyncio.start_server(
            functools.partial(forward_connection, index), "127.0.0.1", FIRST_PROXY_PORT + index
        )
        for index in range(VALIDATOR_COUNT)
    ]
    await servers[0].serve_forever()


asyncio.run(serve_connections())
