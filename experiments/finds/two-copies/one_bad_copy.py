"""Damages one copy of many files of the archive and the backup under load, kills all nodes, restores, takes the backup's store away, and loses the archive.
Usage: one_bad_copy.py LAUNCHER DIR. It prints each step's outcome. The last check gets 503 if the first step has damaged a second copy."""
import json, os, pathlib, random, shutil, signal, subprocess, sys, time

launcher, root = sys.argv[1], pathlib.Path(sys.argv[2])
home, archive, backup = root / "cluster", root / "archive", root / "backup"
random.seed(1)


def run(*words):
    done = subprocess.run([launcher, *words, "--dir", home], capture_output=True, text=True)
    print(time.strftime("%T"), words[0], done.returncode, (done.stdout.strip() or done.stderr.strip())[-700:], flush=True)


def load(seconds):
    return subprocess.Popen([launcher, "load", "--dir", home, "--workload=after-sales", "--rate=150", f"--duration={seconds}s"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


spent = set()


def damage_one():
    """No file is hit twice, in either of its copies."""
    path = random.choice([path for place in (archive, backup) for path in place.rglob("*") if path.is_file()])
    name = str(path).removesuffix(".copy").replace(f"{backup}/archive-copy", str(archive))
    if name in spent or path.name == "label" or path.stat().st_size < 2:
        return
    spent.add(name)
    data, how = bytearray(path.read_bytes()), random.randrange(3)
    data[random.randrange(len(data))] ^= 1
    path.unlink() if how == 0 else path.write_bytes(data if how == 1 else data[: len(data) // 2])


archive.mkdir(parents=True), backup.mkdir()
run("up", "--shards=3", "--warm-up=0s", f"--archive={archive}", f"--backup={backup}", "--archive-after=3s", "--erase-within=1m")
sale = load(70)
time.sleep(15)
while sale.poll() is None:
    try:
        damage_one()
    except FileNotFoundError:
        pass
    time.sleep(0.3)
print(len(spent), "files damaged")
run("verify")
run("status")
for node in json.loads((home / "cluster.json").read_text())["nodes"]:
    os.kill(node["pid"], signal.SIGKILL)
run("down")
run("restore", f"--from={backup}")
run("up")
run("recover", "--replay")
run("verify")
sale = load(25)
time.sleep(12)
backup.rename(root / "away")
before = sum(1 for path in archive.rglob("*.zst"))
sale.wait()
print("archive files before and after the backup's store was away:", before, sum(1 for path in archive.rglob("*.zst")))
run("verify")
(root / "away").rename(backup)
time.sleep(15)
run("down")
for folder in archive.glob("*/*"):
    if folder.is_dir():
        shutil.rmtree(folder)
run("up")
run("verify")
run("down")
