# A tile is a tenth of a degree each way. The app subscribes to each tile on its screen, and ends the subscriptions that it has left:
#
#   db.syncStream('tile', { x: Math.floor(lon * 10), y: Math.floor(lat * 10) }).subscribe();
config: {edition: 3}
streams:
  tile:
    query: |
      SELECT * FROM poles
      WHERE org = auth.parameter('org')
        AND floor(lon * 10) = subscription.parameter('x')
        AND floor(lat * 10) = subscription.parameter('y')
