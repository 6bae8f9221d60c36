// The parts of the admin routes' JSON that the page reads.

type Known = number | null;

export interface Sample {
  changes: Known;
  ops: Known;
  tablets: Known;
  connects: Known;
  sent_bytes: Known;
  staleness_ms: Known;
  catch_up_p50_ms: Known;
  catch_up_p99_ms: Known;
  stored_bytes: Known;
  live_bytes: Known;
  reclaimed_bytes: Known;
  retained_wal_bytes: Known;
}

export interface Report {
  version: string;
  commit: string;
  ready: boolean;
  checkpoint: number;
  cluster: { name: string; role: string };
  figures: {
    buckets: number;
    compaction_paused: boolean;
    compaction_reclaimed_bytes: number;
    config_version: number;
    index_bytes: number;
    live_rows: number;
    log_bytes: number;
    process_resident_memory_bytes: Known;
    staleness_seconds: Known;
    store_bytes: number;
    tablet_resets: number;
    tablets: number;
    uptime_seconds: number;
  };
}

export interface Member {
  name: string;
  voter: boolean;
  lag: Known;
  report: Report | null;
}

export interface Status extends Report {
  history?: Sample[];
  problems: string[];
  warnings: string[];
  source: {
    phase: string;
    held_because: string | null;
    warnings: string[];
    copy: {
      reason: string;
      tables: string[];
      rows_copied: number;
      rows_estimated: number;
      seconds_left?: number | null;
      stalled_seconds?: number | null;
    } | null;
  } | null;
  nodes: Member[];
  buckets: {
    biggest: { name: string; live_rows: number; live_bytes: number }[];
    busiest: [name: string, opsPerSecond: number][];
  };
}

export interface Connection {
  node: string;
  client_id: string;
  user_agent: string;
  started_unix_ms: number;
  duration_ms: number;
  bytes_sent: number;
  last_checkpoint: Known;
  request: { subscriptions: [stream: string, ...unknown[]][] } | null;
  ended: string | null;
  detail: string | null;
}

export interface Grant {
  bucket: string;
  live_rows: number;
  live_bytes: number;
  stream: string;
  line: number;
  query: string;
  through: string[];
}

export interface Explanation {
  verdict: { granted: boolean; is_unknown: boolean; are_devices_revoked: boolean; text: string } | null;
  notes: string[];
  row: { buckets: { bucket: string; object_type: string; object_id: string; op: number }[] } | null;
  buckets: Grant[] | null;
  connections: Connection[] | null;
}

export interface Device {
  user_id: string;
  client_id: string;
  is_connected: boolean;
  last_contact_unix_ms: number;
  ended: string | null;
  last_checkpoint: { id: number; unix_ms: number; is_empty: boolean } | null;
  sdk: string;
  app_metadata: Record<string, string>;
  is_revoked: boolean;
  is_told_to_delete: boolean;
}

export interface DeviceListing {
  devices: Device[];
  next: [string, string] | null;
  silent_nodes: string[];
  unix_ms: number;
}
