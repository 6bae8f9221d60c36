-- Cuts the streams of a node that has fallen silent. haproxy.cfg loads this.
--
-- A check also times out when HAProxy itself is late. Cutting streams then would bring their tablets back at once, and make
-- HAProxy later still. So a node that is down loses its streams only if another node answered every check meanwhile.

local CHECKED_BACKEND = "ready"
local TICK_MS = 50

-- Either is proof. For `span_ms`, the other node passed each check within `slowest_ms`, and this script was never that late.
-- A silent node is marked down after about 2.4 s, so the first adds no wait. The second serves an HAProxy that stays slow.
local PROOFS = {
  { span_ms = 2500, slowest_ms = 250, silence_ms = 0 },
  { span_ms = 6000, slowest_ms = math.huge, silence_ms = 6000 },
}

local function now_ms()
  local now = core.now()
  return now.sec * 1000 + now.usec // 1000
end

-- By a node's name: when its last check was last seen to be a pass, and for each proof, when the node last fell short of it.
local nodes = {}

local function observe(name, stats, now, lateness_ms)
  local node = nodes[name] or { answered = now, fell_short = { now, now } }
  local has_answered = tostring(stats.check_status):find("L7OK") ~= nil
  nodes[name], node.is_down = node, stats.status:find("^DOWN") ~= nil
  if has_answered then node.answered = now end
  for at, proof in ipairs(PROOFS) do
    if not has_answered or math.max(stats.check_duration or 0, lateness_ms) > proof.slowest_ms then
      node.fell_short[at] = now
    end
  end
end

local function is_proven_silent(node, now)
  if not node.is_down or node.answered == now then return false end
  for at, proof in ipairs(PROOFS) do
    for _, other in pairs(nodes) do
      if now - other.fell_short[at] >= proof.span_ms and now - node.answered >= proof.silence_ms then return true end
    end
  end
  return false
end

local function cut(name)
  for _, backend in pairs(core.backends) do
    local server = backend.servers[name]
    local streams = server and server:get_stats().scur or 0
    if streams > 0 then
      core.Warning(string.format("Server %s/%s is silent, so its %d streams are cut", backend.name, name, streams))
      server:shut_sess()
    end
  end
end

core.register_task(function()
  local before = now_ms()
  while true do
    core.msleep(TICK_MS)
    local now = now_ms()
    for name, server in pairs(core.backends[CHECKED_BACKEND].servers) do
      observe(name, server:get_stats(), now, now - before - TICK_MS)
    end
    for name, node in pairs(nodes) do
      if is_proven_silent(node, now) then cut(name) end
    end
    before = now
  end
end)
