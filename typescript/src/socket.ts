// What differs between browsers and Node, whose package `ws` has TLS settings and reports more events.
import { InputError } from "./errors.js";

/** PEM files for `https://` and `wss://` URLs. A browser uses its own certificate store instead. */
export interface TlsOptions {
  /** The authorities that replace Node's. */
  caFile?: string;
  /** The client's certificate chain, for a gateway that requires one. */
  certificateFile?: string;
  /** Its unencrypted key, unless `certificateFile` contains that. */
  keyFile?: string;
}

export interface SocketListener {
  /** Some bytes of a message have arrived. */
  handleBytes(byteCount: number): void;
  /** The server has answered the handshake with `status`. */
  handleRefusal(status: number, reason: string, retryAfterMs: number): void;
}

const MAX_REASON_BYTES = 300;

export type Socket = WebSocket & { terminate?: () => void };

interface HttpResponse {
  statusCode: number;
  headers: Record<string, string | undefined>;
  once(event: "data" | "close", listener: (data?: Uint8Array) => void): void;
  socket: { prependListener(event: "data", listener: (data: Uint8Array) => void): void };
}

interface NodeSocket extends Socket {
  once(event: "open", listener: () => void): void;
  once(event: "upgrade", listener: (response: HttpResponse) => void): void;
  once(event: "unexpected-response", listener: (request: unknown, response: HttpResponse) => void): void;
}

/** A bundler would fail on an import of these modules. */
declare const process: {
  getBuiltinModule(name: "node:fs"): { readFileSync(path: string): Uint8Array };
  getBuiltinModule(name: "node:tls"): { createSecureContext(options: object): object };
};

// Node 20 has no global WebSocket. That of later versions has no `terminate`, so a frozen gateway keeps the process alive.
const isNode = "navigator" in globalThis && navigator.userAgent.startsWith("Node.js");
const NodeWebSocket =
  "WebSocket" in globalThis && !isNode
    ? undefined
    : ((await import("ws")).default as unknown as new (url: string, options: object) => NodeSocket);

/** Reads the files of `tls`, and returns the `secureContext` for `openSocket`. */
export function createSecureContext(tls: TlsOptions): object {
  if (!NodeWebSocket) throw new InputError("tls is set, but a browser uses only its own certificate store");
  if (tls.keyFile && !tls.certificateFile) throw new InputError("tls has a keyFile, but no certificateFile");
  try {
    const [ca, cert, key] = [tls.caFile, tls.certificateFile, tls.keyFile ?? tls.certificateFile].map(
      (path) => (path === undefined ? undefined : process.getBuiltinModule("node:fs").readFileSync(path)),
    );
    return process.getBuiltinModule("node:tls").createSecureContext({ ca, cert, key });
  } catch (cause) {
    throw new InputError(`cannot load tls ${JSON.stringify(tls)}: ${String(cause)}`, { cause });
  }
}

/** `value` is a number of seconds or a date. */
function parseRetryAfter(value = "0"): number {
  return /^\d+$/.test(value) ? 1000 * Number(value) : Math.max(0, Date.parse(value) - Date.now() || 0);
}

/** A browser never calls `listener`. */
export function openSocket(url: string, secureContext: object | undefined, listener: SocketListener): Socket {
  if (!NodeWebSocket) return new WebSocket(url);
  const socket = new NodeWebSocket(url, { secureContext });
  socket.once("upgrade", (response) => {
    socket.once("open", () => {
      response.socket.prependListener("data", (data) => {
        listener.handleBytes(data.length);
      });
    });
  });
  socket.once("unexpected-response", (_, response) => {
    const reportRefusal = (body?: Uint8Array) => {
      const reason = new TextDecoder()
        .decode(body?.subarray(0, MAX_REASON_BYTES))
        .replaceAll(/\p{Cc}/gu, " ");
      listener.handleRefusal(response.statusCode, reason, parseRetryAfter(response.headers["retry-after"]));
    };
    response.once("data", reportRefusal);
    response.once("close", reportRefusal);
  });
  return socket;
}
