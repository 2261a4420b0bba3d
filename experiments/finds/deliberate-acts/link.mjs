// The rig of ../pages-and-stripe, and a link that can stall one request, as a connection that loses packets does.
import { connect, createServer } from "node:net";
import { dirname, resolve } from "node:path";

export const { button, CONTROL, main, openConsole, sees, sleep, until } = await import(
  resolve(dirname(process.env.LARKSPUR), "experiments/finds/pages-and-stripe/pages.mjs")
);

/** `stall(pattern)` holds back the next request that matches, and what follows on its connection. It returns what lets them go on. */
export function linkTo(port) {
  let next = null;
  const own = Number(process.env.FIRST_PORT) + 50;
  createServer({ allowHalfOpen: true }, (browser) => {
    const server = connect(port, "127.0.0.1");
    let turn = Promise.resolve();
    browser.on("data", (bytes) => {
      if (next?.pattern.test(bytes)) {
        [turn, next] = [next.promise, null];
      }
      turn = turn.then(() => server.write(bytes));
    });
    browser.on("end", () => turn.then(() => server.end()));
    server.pipe(browser);
    for (const socket of [browser, server]) {
      socket.unref().on("error", () => browser.destroy());
    }
  })
    .listen(own, "127.0.0.1")
    .unref();
  return {
    url: `http://127.0.0.1:${own}`,
    stall(pattern) {
      let release;
      next = { pattern, promise: new Promise((resolve) => (release = resolve)) };
      return release;
    },
  };
}
