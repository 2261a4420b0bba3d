"""The rig of ../changes-and-keys."""
import os, pathlib, sys

os.environ.setdefault("FIRST_PORT", os.environ.get("PORT", "18000"))
HERE = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "changes-and-keys"))
from rig import *
