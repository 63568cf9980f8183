"""What stands in for machines: a network of namespaces, and disks that are ext4 images.

All of it lives inside the private namespaces that run.py enters, and vanishes with them.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

SUBNET = "127.1.0."  # Loopback addresses, so that nodes need no TLS; they are routed over a private bridge.
FIFREEZE, FITHAW, EXT4_SHUTDOWN, NO_LOG_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2

RULES = """
table bridge faults {
  set cut { type ipv4_addr . ipv4_addr; }
  set nodial { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  chain forward {
    type filter hook forward priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr . ip daddr @nodial tcp dport 14000-14999 drop
    ip saddr . ip daddr @lossy numgen random mod 100 < 25 drop
  }
}"""


def sh(*words, stdin=None):
    done = subprocess.run([str(word) for word in words], input=stdin, capture_output=True, text=True, timeout=120)
    if done.returncode:
        raise RuntimeError(f"{words} exited {done.returncode}: {(done.stdout + done.stderr)[-600:]}")
    return done.stdout


class Cores:
    """Those that this run may use."""

    def __init__(self):
        self.names, self.before = {f"cpu{core}" for core in os.sched_getaffinity(0)}, (0, 0)
        self.busy()

    def busy(self):
        """Their share in use since the last call."""
        lines = Path("/proc/stat").read_text().splitlines()
        rows = [list(map(int, words[1:8])) for words in map(str.split, lines) if words[0] in self.names]
        (idle, total), self.before = self.before, (sum(row[3] + row[4] for row in rows), sum(map(sum, rows)))
        return 1 - (self.before[0] - idle) / max(1, self.before[1] - total)

    def await_room(self, within=5):
        """For one more JVM to start."""
        for _ in range(within * 4):
            time.sleep(0.25)
            if self.busy() < 0.6:
                return


class Network:
    """One namespace for each node, on a bridge. Clients sit on the bridge itself, and always reach every node."""

    def __init__(self):
        self.holders = {}
        self._configure([], "br0", SUBNET + "254", "ip link add br0 address 02:00:00:00:00:fe type bridge")
        sh("nft", "-f", "-", stdin=RULES)

    @staticmethod
    def _configure(enter, device, ip, first="true"):
        sh(
            *enter,
            "sh",
            "-ec",
            f"""{first}
            ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
            echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
            ip addr add {ip}/24 dev {device} scope global; ip link set {device} up""",
        )

    def add_host(self, ip):
        holder = self.holders[ip] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        link = "v" + ip.rsplit(".", 1)[1]
        sh("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
        sh("ip", "link", "set", link, "master", "br0", "up")
        self._configure(self.enter(ip), "eth0", ip)

    def enter(self, ip):
        return ["nsenter", "--net", "--target", str(self.holders[ip].pid)]

    def impair(self, how, pairs):
        """`cut` drops every packet from the first to the second, `nodial` those of its own calls, `lossy` a quarter."""
        elements = ", ".join(f"{a} . {b}" for a, b in set(pairs) if a != b)
        if elements:
            sh("nft", "-f", "-", stdin=f"add element bridge faults {how} {{ {elements} }}")

    def heal(self):
        sh("nft", "-f", "-", stdin="\n".join(f"flush set bridge faults {how}" for how in ("cut", "nodial", "lossy")))


class Disk:
    """A file system of a node's own, which can stall, fill up, and lose what was not synced."""

    def __init__(self, folder: Path):
        self.folder, self.image, self.frozen = folder, folder.with_name("disk.img"), False
        sh(
            "mkfs.ext4",
            "-q",
            "-m",
            "0",
            "-E",
            "lazy_itable_init=1,lazy_journal_init=1",
            "-d",
            folder,
            self.image,
            "1536M",
        )
        shutil.rmtree(folder)
        folder.mkdir()
        self.mount()

    def mount(self):
        sh("mount", "-o", "loop,noinit_itable", self.image, self.folder)

    def unmount(self):
        self.thaw()
        sh("umount", self.folder)

    def _ioctl(self, request, argument=0):
        handle = os.open(self.folder, os.O_RDONLY)
        try:
            device = os.fstat(handle).st_dev
            backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if not backing.exists() or backing.read_text().strip() != str(self.image):
                raise RuntimeError(f"{self.folder} is not on this harness's own image")
            fcntl.ioctl(handle, request, struct.pack("I", argument))
        finally:
            os.close(handle)

    def freeze(self):
        self.frozen = True
        self._ioctl(FIFREEZE)

    def thaw(self):
        if self.frozen:
            self._ioctl(FITHAW)
            self.frozen = False

    def lose_power(self):
        """Drops the page cache and the open journal transaction. A canary that is never synced shows that it did."""
        (self.folder / "lost+found" / "canary").write_text("not synced")
        self._ioctl(EXT4_SHUTDOWN, NO_LOG_FLUSH)

    def regain_power(self):
        """Returns whether unsynced data was really lost."""
        self.unmount()
        self.mount()
        canary = self.folder / "lost+found" / "canary"
        lost = not canary.exists() or canary.read_text() != "not synced"
        canary.unlink(missing_ok=True)
        return lost

    def fill(self):
        with open(self.folder / "lost+found" / "ballast", "wb") as ballast:
            try:
                os.posix_fallocate(ballast.fileno(), 0, 2 << 30)
            except OSError:
                pass  # It has taken all that there was.

    def unfill(self):
        (self.folder / "lost+found" / "ballast").unlink(missing_ok=True)
