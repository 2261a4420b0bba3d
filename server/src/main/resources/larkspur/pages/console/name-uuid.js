// A name's UUID of version 3, as Java's UUID.nameUUIDFromBytes gives it. That needs MD5 (RFC 1321), which no browser offers.

const SINES = Array.from({ length: 64 }, (_, step) => Math.floor(Math.abs(Math.sin(step + 1)) * 2 ** 32));

const ROUNDS = [
  { mix: (b, c, d) => (b & c) | (~b & d), word: (step) => step, shifts: [7, 12, 17, 22] },
  { mix: (b, c, d) => (d & b) | (~d & c), word: (step) => 5 * step + 1, shifts: [5, 9, 14, 20] },
  { mix: (b, c, d) => b ^ c ^ d, word: (step) => 3 * step + 5, shifts: [4, 11, 16, 23] },
  { mix: (b, c, d) => c ^ (b | ~d), word: (step) => 7 * step, shifts: [6, 10, 15, 21] },
];

function padded(bytes) {
  const blocks = new DataView(new ArrayBuffer(64 * Math.ceil((bytes.length + 9) / 64)));
  new Uint8Array(blocks.buffer).set([...bytes, 0x80]);
  blocks.setUint32(blocks.byteLength - 8, 8 * bytes.length, true);
  return blocks;
}

function md5(bytes) {
  const blocks = padded(bytes);
  let state = [0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476];
  for (let offset = 0; offset < blocks.byteLength; offset += 64) {
    let [a, b, c, d] = state;
    for (const [step, sine] of SINES.entries()) {
      const { mix, word, shifts } = ROUNDS[step >> 4];
      const sum = a + mix(b, c, d) + sine + blocks.getUint32(offset + 4 * (word(step) % 16), true);
      const shift = shifts[step % 4];
      [a, b, c, d] = [d, (b + ((sum << shift) | (sum >>> (32 - shift)))) | 0, b, c];
    }
    state = [a, b, c, d].map((part, index) => (part + state[index]) | 0);
  }
  return state.flatMap((part) => [0, 8, 16, 24].map((shift) => (part >>> shift) & 0xff));
}

export function nameUuid(name) {
  const bytes = md5(new TextEncoder().encode(name));
  bytes[6] = 0x30 | (bytes[6] & 0x0f);
  bytes[8] = 0x80 | (bytes[8] & 0x3f);
  const digits = bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");
  return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
