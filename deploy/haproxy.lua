-- Cuts the streams of a node that has fallen silent. haproxy.cfg loads this.
--
-- A check also times out when HAProxy, the network or a busy node is merely late. Cutting streams then would bring their
-- tablets back at once, and make all three later still. So the less reliable checks have lately been, the longer a node must
-- fail them. It must fail the checks of both backends, while a third of the nodes answer.

local QUICK_BACKEND, PATIENT_BACKEND = "with_room", "ready"
local TICK_MS = 50

-- Counted from a node's first failed check. By then it has left two more unanswered, and tablets that were connecting to it
-- have moved on to another node.
local LEAST_SILENCE_MS = 1100
-- The silence must also be this many times the `doubt`: how late a sound node's answer may be just now.
local SILENCE_PER_DOUBT = 6
local DOUBT_HALF_LIFE_MS = 2000
-- The doubt after a check has failed for what may be a sound node.
local FALSE_ALARM_MS = 1000

local function now_ms()
  local now = core.now()
  return now.sec * 1000 + now.usec // 1000
end

local function has_answered(stats)
  return tostring(stats.check_status):find("L7OK") ~= nil
end

-- By the name of each node whose last check failed: since when its failures count.
local silent_since = {}

-- Returns the doubt that the nodes' last checks give.
local function observe(now)
  local durations, silent, doubt = {}, 0, 0
  for name, server in pairs(core.backends[QUICK_BACKEND].servers) do
    local stats = server:get_stats()
    if stats.status:find("^MAINT") then
      -- It is not checked, like the unused slots of a `server-template`.
      silent_since[name] = nil
    elseif has_answered(stats) then
      table.insert(durations, stats.check_duration or 0)
      if silent_since[name] then doubt = FALSE_ALARM_MS end
      silent_since[name] = nil
    else
      silent = silent + 1
      silent_since[name] = silent_since[name] or now
    end
  end
  if silent > 2 * #durations then
    for name in pairs(silent_since) do silent_since[name] = now end
    return FALSE_ALARM_MS
  end
  table.sort(durations)
  return math.max(doubt, durations[#durations // 2 + 1] or 0)
end

local function cut(name)
  for _, backend in ipairs({ core.backends[QUICK_BACKEND], core.backends[PATIENT_BACKEND] }) do
    local server = backend.servers[name]
    local streams = server and server:get_stats().scur or 0
    if server then server:check_force_down() end
    if streams > 0 then
      core.Warning(string.format("Server %s/%s is silent, so its %d streams are cut", backend.name, name, streams))
      server:shut_sess()
    end
  end
end

core.register_task(function()
  local before, doubt = now_ms(), 0
  while true do
    core.msleep(TICK_MS)
    local now = now_ms()
    doubt = math.max(doubt * 0.5 ^ ((now - before) / DOUBT_HALF_LIFE_MS), now - before - TICK_MS, observe(now))
    for name, since in pairs(silent_since) do
      local patient = core.backends[PATIENT_BACKEND].servers[name]
      if now - since >= math.max(LEAST_SILENCE_MS, SILENCE_PER_DOUBT * doubt)
        and not (patient and has_answered(patient:get_stats()))
      then
        cut(name)
      end
    end
    before = now
  end
end)
