# A page is a month, so a new row never moves another to the next page. As the user scrolls back, the app subscribes to one more:
#
#   await db.syncStream('history', { site: 'weir', month: '2026-12' }).subscribe();
config: {edition: 3}
streams:
  history:
    query: |
      SELECT * FROM visits
      WHERE site = subscription.parameter('site')
        AND substring(made_at, 1, 7) = subscription.parameter('month')
        AND site IN (SELECT site FROM grants WHERE user_id = auth.user_id())
