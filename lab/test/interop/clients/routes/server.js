// Stock servers, one on each port. Each answers a request or a WebSocket's message with its port, who it was told sent that, and what was sent.
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { WebSocketServer } from "ws";

for (const port of process.argv.slice(2)) {
  const answer = (request, sent) => `${port} ${request.headers["x-forwarded-for"]} ${sent}`;
  const server = createServer({ keepAliveTimeout: 60_000 }, async (request, response) => response.end(answer(request, await text(request))));
  new WebSocketServer({ server }).on("connection", (socket, request) => socket.on("message", (sent) => socket.send(answer(request, sent))));
  await once(server.listen(Number(port)), "listening");
}
console.log("listening");
