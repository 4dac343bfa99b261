// Stock clients, which talk all the time while more arrive: WebSockets at /ws, and requests that change routes on one connection.
// Any loss or wrong answer ends the program. For each line of input it waits until every client has been answered again, and prints their number.
import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";

const maxClients = 300;
const [host, sitePort, socketPort] = process.argv.slice(2);
const headers = { "X-Forwarded-For": "203.0.113.6" };
const clients = [];

async function overWebSocket() {
  const socket = new WebSocket(`ws://${host}/ws/chat`, { headers });
  socket.on("close", (code) => assert.fail(`a WebSocket was closed with ${code}`));
  await once(socket, "open");
  return async (n) => {
    socket.send(`${n}`);
    assert.equal(`${(await once(socket, "message"))[0]}`, `${socketPort} ${socket._socket.localAddress} ${n}`);
  };
}

async function overRequests() {
  const agent = new Agent({ keepAlive: true, maxSockets: 1 });
  return async (n) => {
    const [path, port] = n % 3 ? ["/wsx", sitePort] : ["/ws", socketPort];
    const sent = request(`http://${host}${path}`, { method: "POST", agent, headers });
    const answered = once(sent, "response");
    sent.write("half ");
    await sleep(100); // so that most moves find it in the middle of a body
    sent.end(`${n}`);
    const [response] = await answered;
    assert.equal(sent.reusedSocket, n > 0);
    const expected = `${port} ${response.socket.localAddress} half ${n}`;
    assert.equal(await text(response), expected);
  };
}

async function talk(client, connect) {
  const exchange = await connect();
  for (let n = 0; ; n++) {
    await exchange(n);
    client.waiting.splice(0).forEach((resolve) => resolve());
    await sleep(50);
  }
}

function arrive() {
  if (clients.length < maxClients) {
    const client = { waiting: [] };
    talk(client, clients.push(client) % 3 ? overWebSocket : overRequests);
  }
}

while (clients.length < maxClients / 3) arrive();
setInterval(arrive, 100);
for await (const _ of createInterface({ input: process.stdin })) {
  const answered = await Promise.all(clients.map((c) => new Promise((resolve) => c.waiting.push(resolve))));
  console.log(answered.length);
}
process.exit();
