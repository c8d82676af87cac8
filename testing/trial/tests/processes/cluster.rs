//! `cluster plan` and `cluster run`, with this machine for every host.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use lanternfold_testbed::local::Plan;

use crate::{TRIAL, turn};

/// Runs commands that must all succeed, in an empty folder, with free ports from `$PORT` on. The trap ends what they start.
pub fn shell(commands: &str) {
    let (_turn, home) = (turn(), tempfile::tempdir().unwrap());
    let port = Plan { unused_ports: 80, ..Plan::new("", 0) }.on_free_ports().unwrap().port.unwrap();
    let path = format!("{}:{}", Path::new(TRIAL).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = format!(
        r#"set -euxo pipefail; trap 'kill -KILL 0' EXIT
        refuses() {{ code=0; "${{@:3}}" 2>why || code=$?; cat why; [ $code = $1 ]; grep -q "$2" why; }}
        {commands}
        touch passed"#
    );
    let mut bash = Command::new("bash");
    bash.env_clear().env("PATH", path).env("HOME", home.path()).env("PORT", port.to_string());
    bash.current_dir(home.path()).process_group(0).args(["-c", &script]).status().unwrap();
    assert!(home.path().join("passed").exists());
}

#[test]
fn a_host_builds_its_servers_once_and_never_founds_them_again() {
    shell(
        r#"plan() { lanternfold-trial cluster plan $1 --servers localhost --relays localhost --librarians localhost \
            --port $PORT --documents 100 --slot-bytes 8192; }
        host() { rm -f out; lanternfold-trial cluster run plan localhost --data data >out & HOST=$!
            until grep -qs started out; do kill -0 $HOST; sleep 0.1; done; }
        plan plan; plan other; cp -r plan untouched; chmod -R a+r plan/hosts; host
        for node in data/nodes/*; do lanternfold node wait $node; done
        lanternfold --profile plan/reader.toml get doc-000042 -o first
        lanternfold --profile plan/writer.toml put first
        kill $HOST; wait $HOST; diff -r plan untouched
        rm -r data/data/server-*/*; host
        # Founded again, they would be ready at once, and the write would be gone without a word.
        refuses 4 "waiting for enough servers" lanternfold node wait data/nodes/server-00 --for 3s
        kill $HOST; wait $HOST
        refuses 2 "belongs to another plan" lanternfold-trial cluster run other localhost --data data"#,
    );
}

#[test]
fn planned_workers_serve_their_server() {
    shell(
        r#"plan() { lanternfold-trial cluster plan "$@" --librarians localhost --port $PORT \
            --documents 100 --slot-bytes 8192 --sizes scanned; }
        plan first --servers elsewhere
        refuses 2 "of another library" plan plan --servers localhost --genesis-of first --seed 2
        plan plan --servers localhost --genesis-of first --workers localhost
        lanternfold-trial cluster run plan localhost --data data >out & HOST=$!
        until grep -qs started out; do kill -0 $HOST; sleep 0.1; done
        until lanternfold worker list data/nodes/server-00 >list; grep -q ^serving list; do sleep 0.1; done
        kill $HOST; wait $HOST"#,
    );
}

#[test]
fn a_librarians_host_that_starts_before_etcd_waits_for_it() {
    shell(
        r#"ETCD=http://127.0.0.1:$((PORT + 1)) PEER=http://127.0.0.1:$((PORT + 2))
        lanternfold-trial cluster plan plan --servers 127.0.0.2 --librarians localhost --port $PORT --etcd $ETCD
        lanternfold-trial cluster run plan localhost --data data >out 2>&1 & HOST=$!
        says() { until grep -qs "$1" out; do kill -0 $HOST || { cat out; false; }; sleep 0.1; done; }
        says "Waiting .* for etcd at $ETCD"
        etcd --data-dir etcd --listen-client-urls $ETCD --advertise-client-urls $ETCD --listen-peer-urls $PEER 2>log &
        says started; kill $HOST; wait $HOST"#,
    );
}

#[test]
fn nodes_that_are_told_to_trace_note_the_same_retrievals_and_only_their_times_sizes_and_tickets() {
    shell(
        r#"lanternfold-trial cluster plan plan --servers localhost --relays localhost --librarians localhost \
            --port $PORT --documents 100 --slot-bytes 8192
        host() { rm -f out; lanternfold-trial cluster run plan localhost --data data >out & HOST=$!
            until grep -qs started out; do kill -0 $HOST; sleep 0.1; done; }
        host; kill $HOST; wait $HOST
        sed -i '1i trace = true' data/nodes/{relay-00,server-[0-2]?}/node.toml; host
        for node in data/nodes/*; do lanternfold node wait $node; done

        # The load begins only when it is told to, as in a benchmark.
        mkfifo zero
        lanternfold-trial run --profile plan/reader.toml --rate 40 --seconds 2 --seed 1 --readers 1 --start-at - \
            --history history <zero >report & TRIAL=$!
        exec 3>zero; until grep -qsx ready report; do kill -0 $TRIAL; sleep 0.1; done
        ZERO=$((EPOCHSECONDS + 5)); echo $ZERO >&3; wait $TRIAL; grep -q "\"start\":${ZERO}000000" history

        tickets() { cat "${@:2}" | grep "$1" | cut -d, -f1 | cut -d: -f2 | sort -u; }
        shared() { comm -12 <(tickets enough data/nodes/relay-00/trace.jsonl) \
            <(tickets 'found.*placed.*summed' data/nodes/server-*/trace.jsonl); }
        for _ in {1..100}; do [ -z "$(shared)" ] || break; sleep 0.1; done
        kill $HOST; wait $HOST; [ -n "$(shared)" ]
        [ -z "$(find data/nodes/server-3? -name 'trace*')" ]
        cat data/nodes/*/trace.jsonl >all; [ -z "$(tickets ticket all | awk '$1 % 4 != 1')" ]
        TIME='[0-9]{1,8}' SHARE='[1-3]?[0-9]'
        STEP="\"(documents|found|placed|summed)\",$TIME|\"queued\",$TIME,$TIME|\"asked\",$TIME,$SHARE,[0-6]"
        STEP+="|\"(answered|refused)\",$TIME,$SHARE|\"enough\",$TIME,[0-9]{4}"
        LINE="\{\"ticket\":[0-9]{1,10},\"began\":[0-9]{16},\"lasted\":$TIME,\"steps\":\[(\[($STEP)\],?)*\]\}"
        [ $(grep -cEx "$LINE" all) = $(wc -l <all) ]"#,
    );
}
