apiVersion: v2
name: larkspur
description: Larkspur's nodes, and its adapter for Stripe
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
