/** For each column, the mark of its last change. */
export type Stamps = Record<string, string>;

export interface Write {
  op: string;
  table: string;
  id: string;
  data?: Record<string, unknown>;
  /** The row's `stamps` as the device had them. */
  seen?: Stamps;
}

/** One of a device's transactions. */
export interface Upload {
  device: string;
  /** The first write's place in the device's queue. The other writes have the next places. */
  sequence: number;
  writes: Write[];
  appVersion?: string;
  /** Devices of 0.5.0 send none. */
  history?: History;
}

/** Tells apart the copies of one device's database, which share `device` and `sequence`. */
export interface History {
  /** One for each write, and the same in each attempt. An equal write that a copy has made by itself has another. */
  marks: string[];
  /** A random name, which lasts until the app syncs or restarts. */
  run: string;
  /** For each run since the device last synced, the place of the last write that was answered. */
  earlier: Record<string, number>;
}

export interface Outcome {
  /** Why none of the writes was stored, in words for the user. It is null if all were. */
  refusal: string | null;
  /** False if the backend could not read the upload, so that only the device has it. */
  isKept: boolean;
  /** For an upload that has a `history`: the run under which the upload was first answered. */
  run?: string;
  /** For an upload that has a `history`: how many of its first writes this answers. The device sends the rest anew. */
  count?: number;
}
