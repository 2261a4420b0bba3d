"""Imports the rig of members/, from beside this folder or from the checkout of $LARKSPUR or $CHECKOUT."""
import os, sys
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
for finds in (os.path.dirname(HERE), *(os.path.join(top, "experiments", "finds") for top in (os.path.dirname(os.environ["LARKSPUR"]), os.environ.get("CHECKOUT", ".")))):
    sys.path.append(os.path.abspath(os.path.join(finds, "members")))
from rig import *
