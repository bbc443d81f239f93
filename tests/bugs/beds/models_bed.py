"""What the reproductions about scoring, serving and the Python package share."""

import json
import subprocess
import time
import urllib.error
import urllib.request

from bed import ROTAMAX, no_case, on_exit


def start(command, **options):
    """Starts a process that is ended when the script ends."""
    process = subprocess.Popen(list(map(str, command)), **options)
    on_exit(lambda: (process.kill(), process.wait()))
    return process


class Server:
    """`rotamax serve` on a free port."""

    def __init__(self, model, *options, threads=1, **process_options):
        process_options.setdefault("stderr", subprocess.DEVNULL)
        command = [
            ROTAMAX,
            "serve",
            model,
            "--listen",
            "127.0.0.1:0",
            "--json",
            "--threads",
            threads,
            *options,
        ]
        self.process = start(command, stdout=subprocess.PIPE, **process_options)
        if not (line := self.process.stdout.readline()):
            no_case(f"the server did not start: status {self.process.wait()}")
        self.url = json.loads(line)["url"]

    def call(self, path, body=None, timeout=60):
        """Returns the status (None without an answer), the text and the seconds. With a body, it is
        a POST."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        opener, began = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.time()
        try:
            with opener.open(self.url + path, data, timeout) as answer:
                return answer.status, answer.read().decode(), time.time() - began
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode(), time.time() - began
        except OSError as error:
            return None, str(error), time.time() - began

    def fingerprint(self):
        status, text, _ = self.call("/model", timeout=10)
        return json.loads(text)["fingerprint"] if status == 200 else None
