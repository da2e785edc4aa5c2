/** A map of at most `capacity` computed values, which evicts the oldest first. */
export class BoundedCache {
  #values = new Map();
  #capacity;

  constructor(capacity) {
    this.#capacity = capacity;
  }

  getOrCompute(key, computeValue) {
    if (!this.#values.has(key)) {
      this.#values.set(key, computeValue());
      if (this.#values.size > this.#capacity) this.#values.delete(this.#values.keys().next().value);
    }
    return this.#values.get(key);
  }
}
