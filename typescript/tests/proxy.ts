import { once } from "node:events";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { WebSocket, WebSocketServer } from "ws";

export interface Request {
  id: number;
  method: string;
  params: { transactions?: string[]; limit?: number };
}

export interface Reply {
  id?: number;
  result?: { stale?: object; value: unknown };
  params?: { update?: { transactions?: unknown[] } };
}

/** Relays WebSockets to a gateway. `filterReply` may alter a reply, and drops it by returning false. */
export async function startProxy(context: TestContext, gatewayUrl: string) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  const proxy = {
    url: `ws://127.0.0.1:${(server.address() as AddressInfo).port}`,
    requests: [] as Request[],
    /** Resolves once the latest connection has closed. */
    latestClosure: undefined as Promise<unknown> | undefined,
    /** `method` is undefined for a notification. */
    filterReply: undefined as ((reply: Reply, method?: string) => boolean) | undefined,
    listSubmissions: (): string[] => proxy.requests.flatMap((request) => request.params.transactions ?? []),
  };
  server.on("connection", (client, { headers }) => {
    const gateway = new WebSocket(gatewayUrl, { origin: headers.origin });
    const opening = new Promise((resolve) => gateway.on("open", resolve));
    proxy.latestClosure = new Promise((resolve) => client.on("close", resolve));
    const methods = new Map<number | undefined, string>();
    client.on("message", (data: Buffer) => {
      const request = JSON.parse(data.toString()) as Request;
      methods.set(request.id, request.method);
      proxy.requests.push(request);
      void opening.then(() => {
        gateway.send(JSON.stringify(request));
      });
    });
    gateway.on("message", (data: Buffer) => {
      const reply = JSON.parse(data.toString()) as Reply;
      if (proxy.filterReply?.(reply, methods.get(reply.id)) !== false) client.send(JSON.stringify(reply));
    });
    const closeSockets = () => {
      client.terminate();
      gateway.terminate();
    };
    for (const socket of [client, gateway]) socket.on("close", closeSockets).on("error", closeSockets);
  });
  context.after(() => {
    for (const client of server.clients) client.terminate();
    server.close();
  });
  return proxy;
}
