"""Adds copies of data folders to the operator's rig."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from rig import *


def copy(c, name, *nodes):
    for node in nodes:
        subprocess.run(["cp", "-a", "--sparse=always", c.data(node), c.data(node) + name], check=True)


def put_back(c, name, *nodes):
    c.empty(*nodes)
    for node in nodes:
        os.rename(c.data(node) + name, c.data(node))


def up(c, *nodes):
    c.start(*nodes)
    c.ready(*nodes)


def stop_and_copy(c, name, *nodes):
    c.stop(*nodes)
    copy(c, name, *nodes)
    up(c, *nodes)
