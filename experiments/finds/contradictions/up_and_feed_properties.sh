#!/usr/bin/env bash
# `up` must go on working when its file of feed properties is edited. With --control the file names no config provider.
work=$(mktemp -d)
trap '"$LARKSPUR" down --dir "$work/c" >/dev/null; rm -rf "$work"' EXIT
up() { "$LARKSPUR" up --dir "$work/c" "$@" >/dev/null; }
echo linger.ms=1 >"$work/feed"
[[ ${1-} == --control ]] ||
  printf '%s\n' config.providers=env config.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider >>"$work/feed"
up --port "$PORT" --nodes 1 --shards 1 --warm-up 0s --feed off --feed-properties "$work/feed" || exit 2
echo request.timeout.ms=9000 >>"$work/feed"
chmod 755 "$work/c"
up || up || broken=1
[[ $(stat -c %a "$work/c") == 700 ]] || { echo "The folder stays open to other users"; broken=1; }
exit "${broken-0}"
