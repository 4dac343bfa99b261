// Stock Socket.IO servers that share nothing, one on each port. Each answers a message with its port, and with how many that session has sent.
import { once } from "node:events";
import { Server } from "socket.io";

for (const port of process.argv.slice(2)) {
  const io = new Server(Number(port));
  io.on("connection", (socket) => {
    let count = 0;
    socket.on("count", (answer) => answer(port, ++count));
  });
  await once(io.httpServer, "listening");
}
console.log("listening");
