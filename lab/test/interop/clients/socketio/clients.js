// Stock Socket.IO clients, from each of the given addresses, which talk all the time while more arrive. Any loss ends the program.
// For each line of input it waits until every client has been answered again, and prints how many each server has.
import assert from "node:assert/strict";
import { Agent } from "node:http";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { io } from "socket.io-client";

const maxClients = 120;
const [url, ...sources] = process.argv.slice(2);
const clients = [];

async function talk(client, i) {
  // By default a client begins by long polling, and then upgrades. Every fourth keeps polling, as behind a strict firewall.
  const agent = new Agent({ localAddress: sources[i % sources.length] });
  const socket = io(url, { agent, forceNew: true, reconnection: false, upgrade: Math.floor(i / sources.length) % 4 !== 1 });
  for (const loss of ["connect_error", "disconnect"]) {
    socket.on(loss, (why, details) => assert.fail(`client ${i}: ${loss}: ${why} ${details?.description ?? why.description}`));
  }
  for (let sent = 1; ; sent++) {
    const [port, count] = await new Promise((resolve) => socket.emit("count", (...answer) => resolve(answer)));
    assert.equal(count, sent);
    client.waiting.splice(0).forEach((resolve) => resolve(port));
    await sleep(250);
  }
}

function arrive() {
  if (clients.length < maxClients) {
    const client = { waiting: [] };
    talk(client, clients.push(client) - 1);
  }
}

while (clients.length < 2 * sources.length) arrive();
setInterval(arrive, 250);
for await (const _ of createInterface({ input: process.stdin })) {
  const byPort = {};
  for (const port of await Promise.all(clients.map((c) => new Promise((resolve) => c.waiting.push(resolve))))) {
    byPort[port] = (byPort[port] ?? 0) + 1;
  }
  console.log(JSON.stringify(byPort));
}
process.exit();
