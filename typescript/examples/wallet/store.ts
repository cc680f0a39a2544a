// Keeps a wallet's signed payments until they have an outcome. A browser writes `localStorage` to disk
// seconds later, so a crash would lose a payment that has been sent.
import type { SignedTransaction } from "mesa-client";

const STORE_NAME = "payments";

export class PaymentStore {
  private constructor(private readonly database: IDBDatabase) {}

  static async open(address: string): Promise<PaymentStore> {
    const request = indexedDB.open(`mesa/${address}`, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "id" });
    await new Promise((resolve, reject) => {
      request.onsuccess = resolve;
      request.onerror = () => {
        reject(new Error("cannot open the stored payments", { cause: request.error }));
      };
    });
    const store = new PaymentStore(request.result);
    // Version 0.4.0 of this page stored its payments there.
    for (const [name, text] of Object.entries<string>(localStorage)) {
      if (!name.startsWith(`mesa/${address}/`)) continue;
      await store.addPayment(JSON.parse(text) as SignedTransaction);
      localStorage.removeItem(name);
    }
    return store;
  }

  /** Resolves once the changes of `run` are on disk. */
  #runRequest<T>(mode: IDBTransactionMode, run: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(STORE_NAME, mode, { durability: "strict" });
      const request = run(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => {
        resolve(request.result);
      };
      transaction.onabort = () => {
        reject(new Error("cannot access the stored payments", { cause: transaction.error }));
      };
    });
  }

  listPayments(): Promise<SignedTransaction[]> {
    return this.#runRequest("readonly", (store) => store.getAll() as IDBRequest<SignedTransaction[]>);
  }

  async addPayment(payment: SignedTransaction): Promise<void> {
    await this.#runRequest("readwrite", (store) => store.put(payment));
  }

  async removePayment(id: string): Promise<void> {
    await this.#runRequest("readwrite", (store) => store.delete(id));
  }
}
