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
  /** Rises with each of the device's transactions. */
  sequence: number;
  writes: Write[];
  appVersion?: string;
}

export interface Outcome {
  /** Why none of the writes was stored, in words for the user. It is null if all were. */
  refusal: string | null;
  /** False if the backend could not read the upload, so that only the device has it. */
  isKept: boolean;
}
