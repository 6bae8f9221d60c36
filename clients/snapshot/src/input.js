// Reads stretches of a given length from bytes that arrive in chunks of any.

export class Input {
  /** The bytes at hand. They are never changed in place, so a stretch of them stays good. */
  bytes = new Uint8Array(0);
  /** The next byte to read. */
  at = 0;

  /** @param {() => Promise<Uint8Array>} nextChunk It fails if there is none. */
  constructor(nextChunk) {
    this.nextChunk = nextChunk;
  }

  /**
   * Waits until this many bytes are there to be read.
   * @param {number} count
   */
  async need(count) {
    /** @type {Uint8Array[]} */
    const chunks = [this.bytes.subarray(this.at)];
    let held = chunks[0].length;
    if (held >= count) return;
    while (held < count) held += chunks[chunks.push(await this.nextChunk()) - 1].length;
    [this.bytes, this.at] = [new Uint8Array(held), 0];
    for (const chunk of chunks.reverse()) this.bytes.set(chunk, (held -= chunk.length));
  }

  /** @param {number} count */
  async peek(count) {
    await this.need(count);
    return this.bytes.subarray(this.at, this.at + count);
  }

  /** @param {number} count */
  async take(count) {
    const bytes = await this.peek(count);
    this.at += count;
    return bytes;
  }
}
