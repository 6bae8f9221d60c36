# Search a catalogue that is too large to sync. Once the user has typed three letters, the app subscribes to them,
# and filters the rows on the device by the rest:
#
#   db.syncStream('parts', { prefix: typed.slice(0, 3).toLowerCase() }).subscribe();
#
# For a search of whole texts, ask your backend for the ids, and subscribe to `found` with those.
config: {edition: 3}
streams:
  parts:
    query: |
      SELECT * FROM parts
      WHERE org = auth.parameter('org') AND lower(substring(name, 1, 3)) = subscription.parameter('prefix')
  found:
    query: SELECT * FROM parts WHERE org = auth.parameter('org') AND id IN subscription.parameter('ids')
