# What the tests of the packages share: a host of their own, and a stand-in for systemd.

debs=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../../cli/target")
work=/run/test
declare -A pids

fail() {
  tail -n 20 "$work"/*.log >&2 || true
  echo "FAILED: $1" >&2
  exit 1
}

isolate() {
  mount -t tmpfs tmpfs /run
  for folder in etc usr var; do
    mkdir -p "$work/$folder"/{upper,work}
    mount -t overlay overlay "/$folder" \
      -o "lowerdir=/$folder,upperdir=$work/$folder/upper,workdir=$work/$folder/work"
  done
  ip link set lo up
  cd "$work"
  unset "${!LEEWAY_@}"
}

# Does what systemd would with a unit's User, StateDirectory, Environment, EnvironmentFile and ExecStart.
start_unit() {
  local name=$1 user state folder environment file command
  setting() { sed -n "s/%H/host/; s/^$1=//p" "/lib/systemd/system/$name.service" | tail -n 1; }
  user=$(setting User)
  user=${user:-root}
  state=$(setting StateDirectory)
  environment=$(setting Environment)
  file=$(setting EnvironmentFile)
  command=$(setting ExecStart)
  for folder in $state; do install -d -o "$user" "/var/lib/$folder"; done
  setpriv --reuid "$user" --regid "$user" --init-groups --no-new-privs \
    sh -ac "${environment:+export $environment;} ${file:+. ${file#-};} exec $command" >"${name#leeway-}.log" 2>&1 &
  pids[${name#leeway-}]=$!
}
