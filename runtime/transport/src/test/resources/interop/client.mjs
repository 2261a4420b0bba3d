// Node's HTTP/2 client against the echo server at the URL. It exits with an error if an answer is wrong.
import assert from 'node:assert/strict';
import http2 from 'node:http2';
import { text } from 'node:stream/consumers';

const session = http2.connect(process.argv[2], { settings: { initialWindowSize: 1000, headerTableSize: 100 } });

async function echo(path, body) {
  const stream = session.request({ ':method': 'POST', ':path': path }, { waitForTrailers: true });
  stream.on('wantTrailers', () => stream.sendTrailers({ checksum: 'none' }));
  stream.end(body);
  assert.equal(await text(stream), `POST ${path} ${body}`);
}

for (let round = 0; round < 3; round++) {
  const cancelled = session.request({ ':method': 'POST', ':path': '/cancelled' });
  cancelled.write('a part', () => cancelled.close(http2.constants.NGHTTP2_CANCEL));
  await Promise.all(Array.from({ length: 50 }, (_, n) => echo(`/${n}`, 'x'.repeat(1 + 1000 * n))));
  session.settings({ initialWindowSize: 500 << (4 * round), headerTableSize: 2000 * round });
}
session.close();
