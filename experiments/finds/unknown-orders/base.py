"""Finds the rig with copies of folders."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "old-folders"))
from folders import *
